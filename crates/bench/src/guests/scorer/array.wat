;; A table of one word for each position, in which consecutive positions are far apart.

(func $get_state_bytes (result i32)
  (i32.add (i32.const 64) (i32.shl (i32.wrap_i64 (call $get_word_count)) (i32.const 3))))

;; A prime above every word count, so that consecutive positions visit each index once.
(global $stride i64 (i64.const 2654435761))

(func $locate_word (param $position i64) (result i32)
  (i32.add (global.get $state)
    (i32.shl (i32.wrap_i64 (i64.rem_u (i64.mul (i64.rem_u (local.get $position) (call $get_word_count))
                                               (global.get $stride))
                                      (call $get_word_count)))
             (i32.const 3))))

(func $load_word (param $position i64) (result i64)
  (i64.load offset=64 (call $locate_word (local.get $position))))

(func $replace_oldest_word (param $position i64) (param $word i64) (result i64)
  (local $address i32)
  (i64.load offset=64 (local.tee $address (call $locate_word (local.get $position))))
  (i64.store offset=64 (local.get $address) (local.get $word)))

;; Returns the stride's inverse modulo the word count, by the extended Euclidean algorithm. The first input
;; then fills the table in address order, which avoids a cache miss and a TLB miss for each word.
(func $compute_fill_step (result i64)
  (local $remainder i64) (local $next_remainder i64) (local $factor i64) (local $next_factor i64)
  (local $quotient i64)
  (local.set $remainder (global.get $stride))
  (local.set $next_remainder (call $get_word_count))
  (local.set $factor (i64.const 1))
  (loop $divisions
    (local.set $quotient (i64.div_u (local.get $remainder) (local.get $next_remainder)))
    (local.get $next_factor)
    (local.set $next_factor (i64.sub (local.get $factor) (i64.mul (local.get $quotient) (local.get $next_factor))))
    (local.set $factor)
    (local.get $next_remainder)
    (local.set $next_remainder (i64.rem_u (local.get $remainder) (local.get $next_remainder)))
    (local.set $remainder)
    (br_if $divisions (i64.ne (local.get $next_remainder) (i64.const 0))))
  (i64.rem_u (i64.add (local.get $factor) (call $get_word_count)) (call $get_word_count)))

(func $finish_table)

(func $sum_words (result i64)
  (local $address i32) (local $end i32) (local $sum i64)
  (local.set $address (i32.add (global.get $state) (i32.const 64)))
  (local.set $end (i32.add (global.get $state) (call $get_state_bytes)))
  (loop $words
    (local.set $sum (i64.add (local.get $sum) (i64.load (local.get $address))))
    (br_if $words (i32.lt_u (local.tee $address (i32.add (local.get $address) (i32.const 8))) (local.get $end))))
  (local.get $sum))
