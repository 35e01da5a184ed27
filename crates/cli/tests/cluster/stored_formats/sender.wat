;; An input of 6 bytes names an application. The guest sends "m" to its workload "receiver" and sets
;; a timer for 50 years later, which emits "timer". An input of 2 bytes traps.
(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 0) "receiver")
  (data (i32.const 8) "timer")

  (func (export "apply") (param $length i32) (param $offset i64) (param $timestamp_us i64)
    (call $read (i32.const 64))
    (call $emit (i32.const 64) (local.get $length))
    (if (i32.eq (local.get $length) (i32.const 2)) (then unreachable))
    (if (i32.ne (local.get $length) (i32.const 6)) (then return))
    (call $send (i32.const 64) (i32.const 6) (i32.const 0) (i32.const 8) (i32.const 10) (i32.const 1))
    (call $set_timer (local.get $offset)
      (i64.add (local.get $timestamp_us) (i64.const 1_576_800_000_000_000))))

  (func (export "handle_timer") (param i64 i64 i64)
    (call $emit (i32.const 8) (i32.const 5))))
