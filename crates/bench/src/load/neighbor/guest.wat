;; The guest of the neighbor loads. An input starts with a 32-bit operation and a 32-bit operand; see
;; `Operation` in guest.rs. A query with an argument loops.
(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 0) "{}")

  ;; Makes `$size` bytes available at address 16.
  (func $reserve (param $size i32)
    (local $missing_pages i32)
    (local.set $missing_pages
      (i32.sub (i32.shr_u (i32.add (local.get $size) (i32.const 65551)) (i32.const 16)) (memory.size)))
    (if (i32.gt_s (local.get $missing_pages) (i32.const 0))
      (then (drop (memory.grow (local.get $missing_pages))))))

  (func (export "apply") (param $length i32) (param i64 i64)
    (local $operand i32)
    (call $reserve (local.get $length))
    (call $read (i32.const 16))
    (local.set $operand (i32.load (i32.const 20)))
    (block $compute
      (block $grow
        (block $loop
          (block $emit (br_table $emit $loop $grow $compute (i32.load (i32.const 16))))
          (call $reserve (local.get $operand))
          (call $emit (i32.const 16) (local.get $operand))
          (return))
        (loop $forever (br $forever)))
      (memory.fill
        (i32.shl (memory.grow (i32.shr_u (local.get $operand) (i32.const 16))) (i32.const 16))
        (i32.const 1)
        (local.get $operand))
      (return))
    (loop $iterate
      (br_if $iterate (local.tee $operand (i32.sub (local.get $operand) (i32.const 1)))))
    (call $emit (i32.const 0) (i32.const 2)))

  (func (export "query") (param $length i32)
    (loop $forever (br_if $forever (local.get $length)))
    (call $emit (i32.const 0) (i32.const 2))))
