;; lib.rs describes the inputs, the outputs and the totals.
;;
;; Memory: 0 totals; 64 the remaining repetitions and 72 their period;
;; 512 sent counts, 1024 received counts and 1536 deadlines, each by index below 64;
;; 2048 the input; 2112 a key; 2176 the sender; 2560 the output; 2624 the application name.
(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (import "tailfold" "cancel_timer" (func $cancel_timer (param i64)))
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (import "tailfold" "read_sender" (func $read_sender (param i32) (result i32)))
  (memory (export "memory") 1)
  (data (i32.const 2624) "transfers VERSION")

  (func $add (param $address i32) (param $value i64)
    (i64.store (local.get $address) (i64.add (i64.load (local.get $address)) (local.get $value))))

  (func $count_violation_if (param $condition i32)
    (call $add (i32.const 16) (i64.extend_i32_u (local.get $condition))))

  (func $emit_pair (param $kind i64) (param $value i64) (param $time i64)
    (i64.store (i32.const 2560) (local.get $kind))
    (i64.store (i32.const 2568) (local.get $value))
    (i64.store (i32.const 2576) (local.get $time))
    (i64.store (i32.const 2584) (i64.const VERSION))
    (call $emit (i32.const 2560) (i32.const 32)))

  (func $repeat_timer (param $time i64)
    (if (i64.eqz (i64.load (i32.const 64))) (then return))
    (call $add (i32.const 64) (i64.const -1))
    (call $set_timer (i64.const -1) (i64.add (local.get $time) (i64.load (i32.const 72)))))

  ;; Records the deadline of a checked timer, or 0 if it is not pending, and returns the previous one.
  (func $replace_deadline (param $id i64) (param $deadline i64) (result i64)
    (local $slot i32) (local $previous i64)
    (if (i64.ge_u (local.get $id) (i64.const 64)) (then (return (i64.const 1))))
    (local.set $slot (i32.shl (i32.wrap_i64 (local.get $id)) (i32.const 3)))
    (local.set $previous (i64.load offset=1536 (local.get $slot)))
    (i64.store offset=1536 (local.get $slot) (local.get $deadline))
    (call $add (i32.const 24)
      (i64.extend_i32_s (i32.sub (i64.eqz (local.get $previous)) (i64.eqz (local.get $deadline)))))
    (local.get $previous))

  ;; Sends `$amount` to the account that `$seed` selects.
  (func $transfer (param $amount i64) (param $hop_count i64) (param $seed i64) (param $time i64)
    (local $index i32) (local $digit i32)
    (local.set $index (i32.wrap_i64 (i64.rem_u
      (i64.shr_u (i64.mul (local.get $seed) (i64.const 0x9e3779b97f4a7c15)) (i64.const 32))
      (i64.load (i32.const 56)))))
    (loop $digits
      (i32.store8 offset=2112 (local.get $digit) (i32.add (i32.const 97) (i32.and (i32.const 15)
        (i32.shr_u (local.get $index) (i32.shl (local.get $digit) (i32.const 2))))))
      (br_if $digits (i32.lt_u (local.tee $digit (i32.add (local.get $digit) (i32.const 1))) (i32.const 5))))
    (local.set $index (i32.shl (i32.and (local.get $index) (i32.const 63)) (i32.const 3)))
    (i64.store (i32.const 2048) (i64.const 1))
    (i64.store (i32.const 2056) (local.get $amount))
    (i64.store (i32.const 2064) (local.get $hop_count))
    (i64.store (i32.const 2072) (i64.load (i32.const 56)))
    (i64.store (i32.const 2080) (i64.load offset=512 (local.get $index)))
    (i64.store (i32.const 2088) (local.get $time))
    (call $add (i32.add (local.get $index) (i32.const 512)) (i64.const 1))
    (call $add (i32.const 0) (i64.sub (i64.const 0) (local.get $amount)))
    (call $add (i32.const 32) (i64.const 1))
    (call $send (i32.const 2624) (i32.const 9) (i32.const 2112) (i32.const 5) (i32.const 2048) (i32.const 48)))

  (func $receive (param $offset i64) (param $time i64)
    (local $slot i32)
    (i64.store (i32.const 56) (i64.load (i32.const 2072)))
    (call $add (i32.const 0) (i64.load (i32.const 2056)))
    (if (call $read_sender (i32.const 2176))
      (then
        (local.set $slot (i32.shl (i32.and (i32.const 63) (i32.add
          (i32.sub (i32.load8_u (i32.const 2186)) (i32.const 97))
          (i32.shl (i32.sub (i32.load8_u (i32.const 2187)) (i32.const 97)) (i32.const 4)))) (i32.const 3)))
        (call $count_violation_if (i32.and (i64.le_u (i64.load (i32.const 56)) (i64.const 64))
          (i64.ne (i64.load offset=1024 (local.get $slot)) (i64.load (i32.const 2080)))))
        (call $add (i32.add (local.get $slot) (i32.const 1024)) (i64.const 1))
        (call $add (i32.const 40) (i64.const 1))
        (call $emit_pair (i64.const 1) (i64.sub (local.get $time) (i64.load (i32.const 2088))) (local.get $time)))
      (else (call $add (i32.const 8) (i64.load (i32.const 2056)))))
    (if (i64.ne (i64.load (i32.const 2064)) (i64.const 0))
      (then (call $transfer
        (i64.sub (i64.load (i32.const 2056)) (i64.const 1))
        (i64.sub (i64.load (i32.const 2064)) (i64.const 1))
        (i64.add (i64.add (local.get $offset) (local.get $time)) (i64.load (i32.const 2056)))
        (local.get $time)))))

  (func $set_timers (param $id i64) (param $count i64) (param $deadline i64)
    (loop $timers
      (drop (call $replace_deadline (local.get $id) (local.get $deadline)))
      (call $set_timer (local.get $id) (local.get $deadline))
      (local.set $id (i64.add (local.get $id) (i64.const 1)))
      (br_if $timers (i64.ne (local.tee $count (i64.sub (local.get $count) (i64.const 1))) (i64.const 0)))))

  (func (export "apply") (param $length i32) (param $offset i64) (param $time i64)
    (local $first i64) (local $traps i32)
    (call $read (i32.const 2048))
    (local.set $traps (i32.load (i32.const 2052)))
    (local.set $first (i64.load (i32.const 2056)))
    (block $done (block $repeat (block $cancel (block $set (block $receive (block $echo
      (br_table $echo $receive $set $cancel $repeat (i32.load (i32.const 2048))))
      (call $emit_pair (i64.const 0) (local.get $first) (local.get $time))
      (br $done))
      (call $receive (local.get $offset) (local.get $time))
      (br $done))
      (call $set_timers (local.get $first) (i64.load (i32.const 2064)) (i64.load (i32.const 2072)))
      (br $done))
      (call $emit_pair (i64.const 0)
        (i64.extend_i32_u (i64.ne (call $replace_deadline (local.get $first) (i64.const 0)) (i64.const 0)))
        (local.get $time))
      (call $cancel_timer (local.get $first))
      (br $done))
      (i64.store (i32.const 64) (local.get $first))
      (i64.store (i32.const 72) (i64.load (i32.const 2064)))
      (call $repeat_timer (local.get $time)))
    (if (local.get $traps) (then unreachable)))

  (func (export "handle_timer") (param $id i64) (param $offset i64) (param $time i64)
    (local $deadline i64)
    (local.set $deadline (call $replace_deadline (local.get $id) (i64.const 0)))
    (call $count_violation_if
      (i32.or (i64.eqz (local.get $deadline)) (i64.lt_s (local.get $time) (local.get $deadline))))
    (call $add (i32.const 48) (i64.const 1))
    (call $emit_pair (i64.const 2) (local.get $id) (local.get $time))
    (if (i64.eq (local.get $id) (i64.const -2)) (then unreachable))
    (if (i64.eq (local.get $id) (i64.const -1)) (then (call $repeat_timer (local.get $time)) (return)))
    (if (i64.ne (i64.load (i32.const 56)) (i64.const 0))
      (then (call $transfer (i64.const 1) (i64.const 0) (local.get $time) (local.get $time)))))

  (func (export "query") (param i32) (call $emit (i32.const 0) (i32.const 56)))
  (func (export "export_state") (call $emit (i32.const 0) (i32.const 2048)))
  (func (export "import_state") (param i32) (call $read (i32.const 0))))
