;; Adds each input, one digit, to a balance below 1000 and emits the balance plus 1000. A letter
;; after the digit makes it (l)oop for 5 million gas, (t)rap or (r)eject the input deliberately.
;; `pauses.rs` replaces the names in capitals.
(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 100) "tailfold:abort:gas limit exceeded: limit=1")
  (global $balance (mut i32) (i32.const 1000))

  (func $emit_balance (export "query") (param $unused i32)
    (local $index i32) (local $value i32)
    (local.set $index (i32.const 4))
    (local.set $value (global.get $balance))
    (loop $digits
      (local.set $index (i32.sub (local.get $index) (i32.const 1)))
      (i32.store8 (local.get $index) (i32.add (i32.const 48) (i32.rem_u (local.get $value) (i32.const 10))))
      (local.set $value (i32.div_u (local.get $value) (i32.const 10)))
      (br_if $digits (local.get $index)))
    (call $emit (i32.const 0) (i32.const 4)))

  (func (export "apply") (param i32 i64 i64)
    (local $letter i32) (local $count i32)
    (call $read (i32.const 0))
    (local.set $letter (i32.load8_u (i32.const 1)))
    (global.set $balance (i32.add (global.get $balance)
      (i32.mul (i32.const FACTOR) (i32.sub (i32.load8_u (i32.const 0)) (i32.const 48)))))
    (if (i32.eq (local.get $letter) (i32.const 108)) (then (loop $iterate
      (local.set $count (i32.add (local.get $count) (i32.const 1)))
      (br_if $iterate (i32.lt_u (local.get $count) (i32.const 600000))))))
    (if (i32.eq (local.get $letter) (i32.const TRAP_LETTER)) (then unreachable))
    (if (i32.eq (local.get $letter) (i32.const 114)) (then (call $emit (i32.const 100) (i32.const 42)) unreachable))
    (call $emit_balance (i32.const 0)))

  (func (export "export_state")
    (i32.store (i32.const 0) (global.get $balance))
    (call $emit (i32.const 0) (i32.const 4))
    AFTER_EXPORT)

  (func (export "import_state") (param i32)
    (call $read (i32.const 0))
    (global.set $balance (i32.load (i32.const 0)))
    AFTER_IMPORT))
