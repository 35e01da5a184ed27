;; The simulation's guest. `guest.rs` replaces the names in capitals, and holds the native reference.
;;
;; The state is a hash in a global and four earlier hashes 128 KiB apart from address 8192, so that a
;; restore that loses either a global or a snapshot chunk changes later outputs. Some versions also have a
;; reserve, which a migration to any other version loses unless it is 0.
(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (memory (export "memory") 7)
  (global $hash (mut i64) (i64.const 0))
  (global $reserve (mut i64) (i64.const 0))

  (func $emit_hash
    (i64.store (i32.const 4096) (global.get $hash))
    (call $emit (i32.const 4096) (i32.const 8)))

  ;; The input is a 64-bit id, a behavior byte and padding.
  (func (export "apply") (param $length i32) (param $offset i64) (param $timestamp i64)
    (local $behavior i32) (local $slot i32)
    (call $read (i32.const 0))
    (local.set $behavior (i32.load8_u (i32.const 8)))
    (local.set $slot
      (i32.add (i32.const 8192) (i32.shl (i32.and (i32.wrap_i64 (i64.load (i32.const 0))) (i32.const 3)) (i32.const 17))))
    (global.set $hash
      (i64.add
        (i64.mul (i64.rotl (global.get $hash) (i64.const 23)) (i64.const 6364136223846793005))
        (i64.add
          (i64.add (i64.load (i32.const 0)) (i64.load (local.get $slot)))
          (i64.add (i64.add (local.get $offset) (local.get $timestamp)) (i64.const VERSION)))))
    (global.set $hash (i64.add (global.get $hash) (global.get $reserve)))
    (if (i32.const HAS_RESERVE) (then
      (global.set $reserve (i64.rem_u (i64.load (i32.const 0)) (i64.const 3)))))
    (i64.store (local.get $slot) (global.get $hash))
    (if (i32.ge_u (local.get $behavior) (i32.const 1)) (then (call $emit_hash)))
    (if (i32.eq (local.get $behavior) (i32.const 2)) (then (call $emit_hash)))
    (if (i32.eq (local.get $behavior) (i32.const 3)) (then unreachable)))

  (func (export "query") (param i32) (call $emit_hash))

  ;; The migration clears the earlier hashes, and fails for a quarter of all states.
STATE_FUNCTIONS)
