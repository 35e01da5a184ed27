;; A table of one word for each position, in which consecutive positions are far apart.

(func $get_state_bytes (result i32)
  (i32.add (i32.const 64) (i32.shl (i32.wrap_i64 (call $get_word_count)) (i32.const 3))))

;; The stride is a prime above every word count, so that consecutive positions visit each index once.
(func $locate_word (param $position i64) (result i32)
  (i32.add (global.get $state)
    (i32.shl (i32.wrap_i64 (i64.rem_u (i64.mul (i64.rem_u (local.get $position) (call $get_word_count))
                                               (i64.const 2654435761))
                                      (call $get_word_count)))
             (i32.const 3))))

(func $load_word (param $position i64) (result i64)
  (i64.load offset=64 (call $locate_word (local.get $position))))

(func $replace_oldest_word (param $position i64) (param $word i64) (result i64)
  (local $address i32)
  (i64.load offset=64 (local.tee $address (call $locate_word (local.get $position))))
  (i64.store offset=64 (local.get $address) (local.get $word)))

(func $finish_table)

(func $sum_words (result i64)
  (local $address i32) (local $end i32) (local $sum i64)
  (local.set $address (i32.add (global.get $state) (i32.const 64)))
  (local.set $end (i32.add (global.get $state) (call $get_state_bytes)))
  (loop $words
    (local.set $sum (i64.add (local.get $sum) (i64.load (local.get $address))))
    (br_if $words (i32.lt_u (local.tee $address (i32.add (local.get $address) (i32.const 8))) (local.get $end))))
  (local.get $sum))
