;; A hash map from positions to words, with linear probing. A slot has 16 bytes: the key, which is 0
;; if empty, 1 for a tombstone and otherwise the position plus 2, and the word. Half of the slots
;; are live. When 7/8 are used, all entries move to a second region under a new hash function.
;;
;; State: the number of used slots (40) and the number of rehashes (48).

(func $get_slot_count (result i32)
  (i32.add (i32.shl (i32.wrap_i64 (call $get_word_count)) (i32.const 1)) (i32.const 2)))

(func $get_region_bytes (result i32) (i32.shl (call $get_slot_count) (i32.const 4)))

(func $get_max_used_count (result i32)
  (i32.shr_u (i32.mul (call $get_slot_count) (i32.const 7)) (i32.const 3)))

(func $get_state_bytes (result i32)
  (i32.add (i32.const 64) (i32.shl (call $get_region_bytes) (i32.const 1))))

(func $get_region (result i32)
  (i32.add (i32.add (global.get $state) (i32.const 64))
           (i32.mul (i32.and (i32.load offset=48 (global.get $state)) (i32.const 1)) (call $get_region_bytes))))

(func $add_used_count (param $count i32)
  (i32.store offset=40 (global.get $state) (i32.add (i32.load offset=40 (global.get $state)) (local.get $count))))

;; Returns the address of the slot that has $key, or of the empty slot that ends its probe sequence.
(func $find_slot (param $key i64) (result i32)
  (local $index i32) (local $region i32) (local $slot_count i32) (local $address i32) (local $slot_key i64)
  (local.set $region (call $get_region))
  (local.set $slot_count (call $get_slot_count))
  (local.set $index
    (i32.wrap_i64
      (i64.shr_u (call $mix_word (i64.add (local.get $key)
                                          (call $mix_word (i64.load32_u offset=48 (global.get $state)))))
                 (i64.const 33))))
  (loop $slots
    (local.set $index (i32.rem_u (i32.add (local.get $index) (i32.const 1)) (local.get $slot_count)))
    (local.set $address (i32.add (local.get $region) (i32.shl (local.get $index) (i32.const 4))))
    (local.set $slot_key (i64.load (local.get $address)))
    (br_if $slots (i32.and (i64.ne (local.get $slot_key) (local.get $key))
                           (i64.ne (local.get $slot_key) (i64.const 0)))))
  (local.get $address))

(func $insert_entry (param $key i64) (param $word i64)
  (local $address i32)
  (i64.store (local.tee $address (call $find_slot (local.get $key))) (local.get $key))
  (i64.store offset=8 (local.get $address) (local.get $word)))

(func $rehash_table
  (local $address i32) (local $end i32)
  (local.set $end (i32.add (local.tee $address (call $get_region)) (call $get_region_bytes)))
  (i32.store offset=48 (global.get $state) (i32.add (i32.load offset=48 (global.get $state)) (i32.const 1)))
  (i32.store offset=40 (global.get $state) (i32.wrap_i64 (call $get_word_count)))
  (memory.fill (call $get_region) (i32.const 0) (call $get_region_bytes))
  (loop $slots
    (if (i64.gt_u (i64.load (local.get $address)) (i64.const 1))
      (then (call $insert_entry (i64.load (local.get $address)) (i64.load offset=8 (local.get $address)))))
    (br_if $slots (i32.lt_u (local.tee $address (i32.add (local.get $address) (i32.const 16))) (local.get $end)))))

(func $load_word (param $position i64) (result i64)
  (i64.load offset=8 (call $find_slot (i64.add (local.get $position) (i64.const 2)))))

(func $replace_oldest_word (param $position i64) (param $word i64) (result i64)
  (local $address i32) (local $oldest_word i64)
  (if (i32.ge_u (i32.load offset=40 (global.get $state)) (call $get_max_used_count))
    (then (call $rehash_table)))
  (if (i64.ge_u (local.get $position) (call $get_word_count))
    (then
      (local.set $address
        (call $find_slot (i64.add (i64.sub (local.get $position) (call $get_word_count)) (i64.const 2))))
      (local.set $oldest_word (i64.load offset=8 (local.get $address)))
      (i64.store (local.get $address) (i64.const 1))))
  (call $insert_entry (i64.add (local.get $position) (i64.const 2)) (local.get $word))
  (call $add_used_count (i32.const 1))
  (local.get $oldest_word))

(func $compute_fill_step (result i64) (i64.const 1))

;; Starts at a random phase between two rehashes, so that a short run has them at their steady rate.
(func $finish_table
  (call $add_used_count
    (i32.rem_u (i32.wrap_i64 (i64.shr_u (call $get_hash) (i64.const 32)))
               (i32.sub (call $get_max_used_count) (i32.wrap_i64 (call $get_word_count))))))

(func $sum_words (result i64)
  (local $address i32) (local $end i32) (local $sum i64)
  (local.set $end (i32.add (local.tee $address (call $get_region)) (call $get_region_bytes)))
  (loop $slots
    (if (i64.gt_u (i64.load (local.get $address)) (i64.const 1))
      (then (local.set $sum (i64.add (local.get $sum) (i64.load offset=8 (local.get $address))))))
    (br_if $slots (i32.lt_u (local.tee $address (i32.add (local.get $address) (i32.const 16))) (local.get $end))))
  (local.get $sum))
