;; The part of the scorer that does not depend on its table. `mod.rs` describes the formats, adds a
;; table, the memory and the global $state, and is the native reference.
;;
;; Memory: the input at 0, the constants at 4096, and the state at $state.
;; State: hash (0), seed (8), next position (16), word count (24), sum of the words (32), 24 bytes
;; for the table's own use (40), and the table (64).
(import "tailfold" "read" (func $read (param i32)))
(import "tailfold" "emit" (func $emit (param i32 i32)))

(func $mix_word (param $word i64) (result i64)
  (local.set $word (i64.mul (i64.xor (local.get $word) (i64.shr_u (local.get $word) (i64.const 32)))
                            (i64.const 0x9e3779b97f4a7c15)))
  (i64.mul (i64.xor (local.get $word) (i64.shr_u (local.get $word) (i64.const 29)))
           (i64.const 0x9e3779b97f4a7c15)))

(func $get_hash (result i64) (i64.load (global.get $state)))
(func $get_next_position (result i64) (i64.load offset=16 (global.get $state)))
(func $get_word_count (result i64) (i64.load offset=24 (global.get $state)))

(func $update_hash (param $word i64)
  (i64.store (global.get $state) (call $mix_word (i64.add (call $get_hash) (local.get $word)))))

(func $reserve_state (param $size_bytes i32)
  (drop (memory.grow
    (i32.sub (i32.shr_u (i32.add (i32.add (global.get $state) (local.get $size_bytes)) (i32.const 65535))
                        (i32.const 16))
             (memory.size)))))

;; Visits the next $count positions at intervals of $step, which is at most $count and coprime to it.
(func $store_words (param $count i64) (param $step i64)
  (local $start i64) (local $position i64) (local $end i64) (local $word i64) (local $sum i64)
  (local.set $start (local.tee $position (call $get_next_position)))
  (local.set $end (i64.add (local.get $position) (local.get $count)))
  (local.set $sum (i64.load offset=32 (global.get $state)))
  (loop $words
    (local.set $word (call $mix_word (i64.add (i64.load offset=8 (global.get $state)) (local.get $position))))
    (local.set $sum (i64.sub (i64.add (local.get $sum) (local.get $word))
                             (call $replace_oldest_word (local.get $position) (local.get $word))))
    (local.set $position (i64.add (local.get $position) (local.get $step)))
    (local.set $position
      (i64.sub (local.get $position)
               (select (local.get $count) (i64.const 0) (i64.ge_u (local.get $position) (local.get $end)))))
    (br_if $words (i64.ne (local.get $position) (local.get $start))))
  (i64.store offset=16 (global.get $state) (local.get $end))
  (i64.store offset=32 (global.get $state) (local.get $sum)))

(func $hash_earlier_word (param $distance i64)
  (call $update_hash (call $load_word (i64.sub (call $get_next_position) (local.get $distance)))))

(func $advance_generator (param $value i64) (param $iteration_count i32) (result i64)
  (local $multiplier i64)
  (local.set $multiplier (i64.or (local.get $value) (i64.const 1)))
  (if (local.get $iteration_count)
    (then
      (loop $iterations
        (local.set $value
          (i64.add (i64.mul (i64.add (i64.mul (local.get $value) (local.get $multiplier)) (i64.const 1))
                            (local.get $multiplier))
                   (i64.const 1)))
        (br_if $iterations (local.tee $iteration_count (i32.sub (local.get $iteration_count) (i32.const 1)))))))
  (local.get $value))

(func (export "apply") (param $length i32) (param $offset i64) (param $timestamp_us i64)
  (local $distance i64)
  (call $read (i32.const 0))
  (call $update_hash (i64.load (i32.const 0)))
  (if (i64.eqz (call $get_word_count))
    (then
      (i64.store offset=8 (global.get $state) (call $get_hash))
      (i64.store offset=24 (global.get $state) (i64.load32_u (i32.const 12)))
      (call $reserve_state (call $get_state_bytes))
      (call $store_words (call $get_word_count) (call $compute_fill_step))
      (call $finish_table)))
  (call $update_hash (call $advance_generator (call $get_hash) (i32.load (i32.const 8))))
  (local.set $distance (i64.const 1))
  (loop $distances
    (call $hash_earlier_word (local.get $distance))
    (br_if $distances (i64.le_u (local.tee $distance (i64.shl (local.get $distance) (i64.const 2)))
                                (call $get_word_count))))
  (call $hash_earlier_word (i64.add (i64.rem_u (call $get_hash) (call $get_word_count)) (i64.const 1)))
  (if (i32.load (i32.const 20))
    (then (call $update_hash
      (i64.load offset=4096
        (i32.shl (i32.wrap_i64 (i64.rem_u (call $get_hash) (i64.load32_u (i32.const 20)))) (i32.const 3))))))
  (call $store_words (i64.load32_u (i32.const 16)) (i64.const 1))
  (if (i32.load (i32.const 24))
    (then (call $update_hash (i64.sub (call $sum_words) (i64.load offset=32 (global.get $state))))))
  (call $emit (global.get $state) (i32.const 32)))

(func (export "export_state")
  (call $emit (global.get $state) (call $get_state_bytes)))

(func (export "import_state") (param $length i32)
  (call $reserve_state (local.get $length))
  (call $read (global.get $state)))

;; Emits a JSON string of 8 letters, each from the low 4 bits of one byte of the hash.
(func (export "query") (param $length i32)
  (i32.store8 (i32.const 0) (i32.const 34))
  (i64.store (i32.const 1)
    (i64.add (i64.and (call $get_hash) (i64.const 0x0f0f0f0f0f0f0f0f)) (i64.const 0x6161616161616161)))
  (i32.store8 (i32.const 9) (i32.const 34))
  (call $emit (i32.const 0) (i32.const 10)))
