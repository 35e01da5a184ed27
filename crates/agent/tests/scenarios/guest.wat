;; Folds each input's first byte and offset into a hash, and emits the hash. The byte also selects
;; a behavior: 1 traps, 2 exhausts the gas, 3 fills another 512 KiB of memory, 4 pads the output to
;; 1 MiB, and 5 sets a timer for 3 s later, whose handler does nothing.
(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (memory (export "memory") 1)

  (func $fill_memory
    (local $address i32) (local $value i64)
    (local.set $address (i32.shl (memory.grow (i32.const 8)) (i32.const 16)))
    (local.set $value (i64.load (i32.const 0)))
    (loop $next
      (local.set $value
        (i64.add (i64.mul (local.get $value) (i64.const 6364136223846793005)) (i64.const 1)))
      (i64.store (local.get $address) (local.get $value))
      (local.set $address (i32.add (local.get $address) (i32.const 8)))
      (br_if $next (i32.lt_u (local.get $address) (i32.shl (memory.size) (i32.const 16))))))

  ;; The dropped constants cost gas and no time.
  (func $exhaust_gas
    (loop $forever
      (drop (i32.const 0)) (drop (i32.const 0)) (drop (i32.const 0)) (drop (i32.const 0))
      (drop (i32.const 0)) (drop (i32.const 0)) (drop (i32.const 0)) (drop (i32.const 0))
      (drop (i32.const 0)) (drop (i32.const 0)) (drop (i32.const 0)) (drop (i32.const 0))
      (drop (i32.const 0)) (drop (i32.const 0)) (drop (i32.const 0)) (drop (i32.const 0))
      (br $forever)))

  (func (export "apply") (param $length i32) (param $offset i64) (param $timestamp_us i64)
    (local $kind i32)
    (call $read (i32.const 64))
    (local.set $kind (i32.load8_u (i32.const 64)))
    (i64.store (i32.const 0)
      (i64.add
        (i64.mul (i64.load (i32.const 0)) (i64.const MULTIPLIER))
        (i64.add (i64.extend_i32_u (local.get $kind)) (local.get $offset))))
    (if (i32.eq (local.get $kind) (i32.const 1)) (then unreachable))
    (if (i32.eq (local.get $kind) (i32.const 2)) (then (call $exhaust_gas)))
    (if (i32.eq (local.get $kind) (i32.const 3)) (then (call $fill_memory)))
    (if (i32.eq (local.get $kind) (i32.const 4))
      (then (drop (memory.grow (i32.const 15))) (call $emit (i32.const 0) (i32.const 0x100000)) (return)))
    (if (i32.eq (local.get $kind) (i32.const 5))
      (then (call $set_timer (i64.const 1) (i64.add (local.get $timestamp_us) (i64.const 3000000)))))
    (call $emit (i32.const 0) (i32.const 8)))

  (func (export "handle_timer") (param i64 i64 i64))
  (func (export "export_state") (call $emit (i32.const 0) (i32.const 8)))
  (func (export "import_state") (param $length i32) (call $read (i32.const 0))))
