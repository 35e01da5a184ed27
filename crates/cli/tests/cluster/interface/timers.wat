;; An input is one letter. Each timer is due 1 microsecond after the input that sets it.
;;
;; a: sets timer 1, which emits "expired".         c: cancels it, and emits "captured" or "declined".
;; t: sets timer 2, which traps if IS_BROKEN.      e: sets timer 3, which returns an error if IS_BROKEN.
;; r: sets timer 2^64 - 1, which emits 100 bytes and sets itself as due 30,000 times.
;; x: traps if IS_BROKEN.
(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (import "tailfold" "cancel_timer" (func $cancel_timer (param i64)))
  (memory (export "memory") 1)
  ;; The state is whether timer 1 has fired, as a digit, and the number of repetitions.
  (data (i32.const 0) "0")
  (data (i32.const 16) "captureddeclinedexpiredrepairedtailfold:abort:no")
  (func (export "apply") (param i32 i64) (param $time i64)
    (local $letter i32) (local $timer_id i64)
    (call $read (i32.const 8))
    (local.set $letter (i32.load8_u (i32.const 8)))
    (if (i32.eq (local.get $letter) (i32.const 0x63)) (then
      (call $cancel_timer (i64.const 1))
      (call $emit (select (i32.const 24) (i32.const 16) (i32.and (i32.load8_u (i32.const 0)) (i32.const 1))) (i32.const 8))
      (return)))
    (if (i32.eq (local.get $letter) (i32.const 0x78)) (then
      (if (i32.const IS_BROKEN) (then unreachable))
      (call $emit (i32.const 8) (i32.const 1))
      (return)))
    (local.set $timer_id (i64.const 1))
    (if (i32.eq (local.get $letter) (i32.const 0x74)) (then (local.set $timer_id (i64.const 2))))
    (if (i32.eq (local.get $letter) (i32.const 0x65)) (then (local.set $timer_id (i64.const 3))))
    (if (i32.eq (local.get $letter) (i32.const 0x72)) (then (local.set $timer_id (i64.const -1))))
    (call $set_timer (local.get $timer_id) (i64.add (local.get $time) (i64.const 1))))
  (func (export "handle_timer") (param $timer_id i64) (param i64) (param $time i64)
    (if (i64.eq (local.get $timer_id) (i64.const 1)) (then
      (i32.store8 (i32.const 0) (i32.const 0x31))
      (return (call $emit (i32.const 32) (i32.const 7)))))
    (if (i64.eq (local.get $timer_id) (i64.const -1)) (then
      (i32.store (i32.const 4) (i32.add (i32.load (i32.const 4)) (i32.const 1)))
      (if (i32.lt_u (i32.load (i32.const 4)) (i32.const 30000))
        (then (call $set_timer (i64.const -1) (local.get $time))))
      (return (call $emit (i32.const 16) (i32.const 100)))))
    (if (i32.const IS_BROKEN) (then
      (if (i64.eq (local.get $timer_id) (i64.const 3)) (then (call $emit (i32.const 47) (i32.const 17))))
      unreachable))
    (call $emit (i32.const 39) (i32.const 8)))
  (func (export "query") (param i32) (call $emit (i32.const 0) (i32.const 1)))
  (func (export "export_state") (call $emit (i32.const 0) (i32.const 8)))
  (func (export "import_state") (param i32) (call $read (i32.const 0))))
