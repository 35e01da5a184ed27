;; An input is an action and a text. Each one stays in the memory, is emitted, and sets a timer for a year later.
;; The action `t` also sets a timer that is due soon, `s` sends a message to the inbox that the next byte names,
;; and `!` traps. An inbox only emits its messages.
(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 128) "accounts")

  (func (export "apply") (param $length i32) (param i64) (param $time i64)
    (local $action i32)
    (call $read (i32.const 8))
    (local.set $action (i32.load8_u (i32.const 8)))
    (if (i32.eq (local.get $action) (i32.const 33)) (then unreachable))
    (i64.store (i32.const 0) (i64.add (i64.load (i32.const 0)) (i64.const 1)))
    (call $emit (i32.const 0) (i32.add (local.get $length) (i32.const 8)))
    (if (i32.eq (local.get $length) (i32.const 1)) (then (return)))
    (call $set_timer (i64.const 1) (i64.add (local.get $time) (i64.const 31536000000000)))
    (if (i32.eq (local.get $action) (i32.const 116))
      (then (call $set_timer (i64.const 2) (i64.add (local.get $time) (i64.const 500000)))))
    (if (i32.eq (local.get $action) (i32.const 115))
      (then (call $send (i32.const 128) (i32.const 8) (i32.const 9) (i32.const 1) (i32.const 9) (i32.const 1)))))

  (func (export "handle_timer") (param i64 i64 i64) (call $emit (i32.const 0) (i32.const 8)))
  (func (export "export_state") (call $emit (i32.const 0) (i32.const 128)))
  (func (export "import_state") (param i32) (call $read (i32.const 0))))
