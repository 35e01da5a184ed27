;; payouts.rs describes the inputs and the outputs.
;;
;; Memory: 0 the record count; 8 their hash; 16 the latest time of an input; 24 whether a time was wrong;
;; 64 the output; 128 the names; 256 the answer of a query; 1024 the input.
(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 128) "bankAPP_NAME")

  (func $pay (param $kind i32) (param $deadline i64) (param $time i64)
    (i64.store (i32.const 64) (i64.extend_i32_u (local.get $kind)))
    (i64.store (i32.const 72) (local.get $deadline))
    (i64.store (i32.const 80) (local.get $time))
    (call $emit (i32.const 64) (i32.const 24))
    (i32.store8 (i32.const 66) (i32.const 1))
    (call $send (i32.const 132) (i32.const NAME_LENGTH) (i32.const 128) (i32.const 4) (i32.const 64) (i32.const 24)))

  ;; Returns the number in the input's field `$index`, counted from 0.
  (func $parse_field (param $index i32) (result i64)
    (local $address i32) (local $digit i64) (local $value i64)
    (local.set $address (i32.const 1024))
    (loop $colons
      (local.set $index (i32.sub (local.get $index) (i32.eq (i32.load8_u (local.get $address)) (i32.const 58))))
      (local.set $address (i32.add (local.get $address) (i32.const 1)))
      (br_if $colons (i32.ge_s (local.get $index) (i32.const 0))))
    (loop $digits
      (local.set $digit (i64.sub (i64.load8_u (local.get $address)) (i64.const 48)))
      (if (i64.lt_u (local.get $digit) (i64.const 10)) (then
        (local.set $value (i64.add (i64.mul (local.get $value) (i64.const 10)) (local.get $digit)))
        (local.set $address (i32.add (local.get $address) (i32.const 1)))
        (br $digits))))
    (local.get $value))

  (func (export "apply") (param $length i32) (param i64) (param $time i64)
    (local $kind i32) (local $deadline i64)
    (call $read (i32.const 1024))
    (if (i32.eq (local.get $length) (i32.const 24)) (then (call $emit (i32.const 1024) (i32.const 24)) (return)))
    (local.set $kind (i32.load8_u (i32.const 1033)))
    (local.set $deadline (call $parse_field (i32.const 1)))
    (if (i32.and (local.get $kind) (i32.const 32))
      (then (if (i64.ne (local.get $time) (call $parse_field (i32.const 3))) (then (i64.store (i32.const 24) (i64.const 1))))))
    ;; Only the redrive of an imported fault goes back in time.
    (if (i32.and (i32.ne (local.get $kind) (i32.const 102)) (i64.lt_s (local.get $time) (i64.load (i32.const 16))))
      (then (i64.store (i32.const 24) (i64.const 1))))
    (if (i64.gt_s (local.get $time) (i64.load (i32.const 16))) (then (i64.store (i32.const 16) (local.get $time))))
    (if (i32.eq (i32.or (local.get $kind) (i32.const 32)) (i32.const 102))
      (then (if (i32.const HAS_DEFECT) (then unreachable)))
      (else (if (i32.and (local.get $kind) (i32.const 32)) (then
        (i64.store (i32.const 0) (i64.add (i64.load (i32.const 0)) (i64.const 1)))
        (i64.store (i32.const 8) (i64.rem_u
          (i64.add (i64.mul (i64.load (i32.const 8)) (i64.const 31)) (local.get $time)) (i64.const 1000000007)))))))
    (call $pay (local.get $kind) (local.get $deadline) (local.get $time))
    (if (i64.ne (local.get $deadline) (i64.const 0)) (then
      (call $set_timer (i64.or (i64.shl (local.get $deadline) (i64.const 8)) (i64.extend_i32_u (local.get $kind)))
        (local.get $deadline)))))

  (func (export "handle_timer") (param $id i64) (param i64) (param $time i64)
    (local $kind i32)
    (local.set $kind (i32.and (i32.wrap_i64 (local.get $id)) (i32.const 255)))
    (if (i32.and (i32.const HAS_DEFECT) (i32.eq (i32.or (local.get $kind) (i32.const 32)) (i32.const 116)))
      (then unreachable))
    (call $pay (i32.or (local.get $kind) (i32.const 256)) (i64.shr_u (local.get $id) (i64.const 8)) (local.get $time)))

  ;; Writes `$separator` and the number at `$source` so that they end at `$end`, and returns their start.
  (func $prepend_number (param $end i32) (param $separator i32) (param $source i32) (result i32)
    (local $value i64)
    (local.set $value (i64.load (local.get $source)))
    (loop $digits
      (i64.store8 (local.tee $end (i32.sub (local.get $end) (i32.const 1)))
        (i64.add (i64.const 48) (i64.rem_u (local.get $value) (i64.const 10))))
      (br_if $digits (i64.ne (local.tee $value (i64.div_u (local.get $value) (i64.const 10))) (i64.const 0))))
    (i32.store8 (local.tee $end (i32.sub (local.get $end) (i32.const 1))) (local.get $separator))
    (local.get $end))

  (func (export "query") (param i32)
    (local $start i32)
    (i32.store8 (i32.const 400) (i32.const 93))
    (local.set $start (call $prepend_number (i32.const 400) (i32.const 44) (i32.const 24)))
    (local.set $start (call $prepend_number (local.get $start) (i32.const 44) (i32.const 8)))
    (local.set $start (call $prepend_number (local.get $start) (i32.const 91) (i32.const 0)))
    (call $emit (local.get $start) (i32.sub (i32.const 401) (local.get $start))))
  (func (export "export_state") (call $emit (i32.const 0) (i32.const 32)))
  (func (export "import_state") (param i32) (call $read (i32.const 0))))
