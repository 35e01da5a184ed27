;; Emits each input unchanged. An input whose first byte is 255 traps, which rejects it.
(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (memory (export "memory") 17)

  (func (export "apply") (param $length i32) (param i64) (param i64)
    (call $read (i32.const 0))
    (if (i32.and (i32.ne (local.get $length) (i32.const 0)) (i32.eq (i32.load8_u (i32.const 0)) (i32.const 255)))
      (then unreachable))
    (call $emit (i32.const 0) (local.get $length))))
