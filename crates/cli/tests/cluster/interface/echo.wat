;; Emits each input unchanged and counts it. An input that starts with "!" traps.
(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (memory (export "memory") 17)
  (global $count (mut i32) (i32.const 0))
  (data (i32.const 0) "{\"count\":          }")

  (func (export "apply") (param $length i32) (param i64) (param i64)
    (i32.store8 (i32.const 64) (i32.const 0))
    (call $read (i32.const 64))
    (if (i32.eq (i32.load8_u (i32.const 64)) (i32.const 33)) (then unreachable))
    (global.set $count (i32.add (global.get $count) (i32.const 1)))
    (call $emit (i32.const 64) (local.get $length)))

  (func (export "query") (param i32)
    (local $index i32) (local $value i32)
    (local.set $index (i32.const 19))
    (local.set $value (global.get $count))
    (loop $digits
      (local.set $index (i32.sub (local.get $index) (i32.const 1)))
      (i32.store8 (local.get $index) (i32.add (i32.const 48) (i32.rem_u (local.get $value) (i32.const 10))))
      (br_if $digits (local.tee $value (i32.div_u (local.get $value) (i32.const 10)))))
    (call $emit (i32.const 0) (i32.const 20))))
