;; A guest whose inputs set its work, state size, output size, timers and messages. `synthetic.rs`
;; describes the formats and is the native reference.
(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))

  ;; 0: scratch buffer. 1024: input buffer. 131064: exported hash. 131072: table.
  (memory (export "memory") 2)
  (global $hash (mut i64) (i64.const 0))

  (func $update_hash (param $word i64) (result i64)
    (global.set $hash
      (i64.mul (i64.rotl (i64.add (global.get $hash) (local.get $word)) (i64.const 23))
               (i64.const 0x9e3779b97f4a7c15)))
    (global.get $hash))

  (func $get_memory_end (result i32) (i32.shl (memory.size) (i32.const 16)))

  (func $add_table_page (local $address i32)
    (local.set $address (call $get_memory_end))
    (drop (memory.grow (i32.const 1)))
    (loop $words
      (i64.store (local.get $address) (call $update_hash (i64.const 1)))
      (local.set $address (i32.add (local.get $address) (i32.const 8)))
      (br_if $words (i32.and (local.get $address) (i32.const 65535)))))

  (func $update_table (local $address i32)
    (local.set $address
      (i32.and (i32.const -8)
        (i32.rem_u (i32.wrap_i64 (i64.shr_u (global.get $hash) (i64.const 32)))
                   (i32.sub (call $get_memory_end) (i32.const 131072)))))
    (i64.store offset=131072 (local.get $address)
      (call $update_hash (i64.load offset=131072 (local.get $address)))))

  (func $compute_power (param $exponent i32) (result i64) (local $power i64)
    (local.set $power (i64.const 1))
    (block $done
      (loop $factors
        (br_if $done (i32.eqz (local.get $exponent)))
        (local.set $power (i64.mul (local.get $power) (i64.const 0x9e3779b97f4a7c15)))
        (local.set $exponent (i32.sub (local.get $exponent) (i32.const 1)))
        (br $factors)))
    (local.get $power))

  (func $start_timer (param $timestamp_us i64) (local $deadline_us i64) (local $alignment_us i64)
    (local.set $alignment_us (i64.load32_u (i32.const 1052)))
    (local.set $deadline_us (i64.add (local.get $timestamp_us) (i64.load32_u (i32.const 1048))))
    (local.set $deadline_us
      (i64.sub (i64.add (local.get $deadline_us) (local.get $alignment_us))
               (i64.rem_u (local.get $deadline_us) (local.get $alignment_us))))
    (call $set_timer
      (i64.or (i64.shl (local.get $deadline_us) (i64.const 24))
              (i64.and (i64.load (i32.const 1032)) (i64.const 0xffffff)))
      (local.get $deadline_us)))

  (func $send_messages (param $timestamp_us i64) (local $index i32) (local $key i32)
    (local.set $key (i32.add (i32.const 1056) (i32.load8_u (i32.const 1027))))
    (i32.store (i32.const 0) (i32.const 1))
    (i32.store (i32.const 4) (i32.load (i32.const 1028)))
    (i64.store (i32.const 16) (local.get $timestamp_us))
    (loop $receivers
      (i64.store (i32.const 8)
        (i64.add (i64.shl (i64.load (i32.const 1032)) (i64.const 8))
                 (i64.extend_i32_u (local.get $index))))
      (call $send (i32.const 1056) (i32.load8_u (i32.const 1027))
                  (i32.add (local.get $key) (i32.const 1)) (i32.load8_u (local.get $key))
                  (i32.const 0) (i32.const 24))
      (local.set $key (i32.add (local.get $key) (i32.add (i32.load8_u (local.get $key)) (i32.const 1))))
      (local.set $index (i32.add (local.get $index) (i32.const 1)))
      (br_if $receivers (i32.lt_u (local.get $index) (i32.load8_u (i32.const 1026))))))

  (func (export "apply") (param $length i32) (param $offset i64) (param $timestamp_us i64)
    (local $index i32)
    (call $read (i32.const 1024))
    (if (i32.load8_u (i32.const 1024))
      (then (call $emit (i32.const 1024) (local.get $length)) (return)))

    (loop $words
      (drop (call $update_hash (i64.load offset=1024 (local.get $index))))
      (local.set $index (i32.add (local.get $index) (i32.const 8)))
      (br_if $words (i32.le_u (local.get $index) (i32.sub (local.get $length) (i32.const 8)))))
    (drop (call $update_hash (call $compute_power (i32.load (i32.const 1040)))))
    (if (i32.load8_u (i32.const 1025)) (then (call $add_table_page)))
    (if (i32.gt_u (memory.size) (i32.const 2)) (then (call $update_table)))
    (if (i32.load (i32.const 1048)) (then (call $start_timer (local.get $timestamp_us))))
    (if (i32.load8_u (i32.const 1026)) (then (call $send_messages (local.get $timestamp_us))))
    (i64.store (i32.const 1048) (global.get $hash))
    (call $emit (i32.const 1024) (i32.load (i32.const 1044))))

  ;; Traps if an input that is stamped after the deadline has preceded the timer.
  (func (export "handle_timer") (param $timer_id i64) (param $offset i64) (param $timestamp_us i64)
    (local $number i64)
    (local.set $number
      (i64.xor (local.get $timer_id) (i64.shl (local.get $timestamp_us) (i64.const 24))))
    (if (i64.gt_u (local.get $number) (i64.const 0xffffff)) (then unreachable))
    (i64.store (i32.const 0) (i64.const 2))
    (i64.store (i32.const 8) (local.get $number))
    (i64.store (i32.const 16) (local.get $timestamp_us))
    (call $emit (i32.const 0) (i32.const 24)))

  (func (export "export_state")
    (i64.store (i32.const 131064) (global.get $hash))
    (call $emit (i32.const 131064) (i32.sub (call $get_memory_end) (i32.const 131064))))

  (func (export "import_state") (param $length i32)
    (drop (memory.grow (i32.shr_u (local.get $length) (i32.const 16))))
    (call $read (i32.const 131064))
    (global.set $hash (i64.load (i32.const 131064))))

  ;; Emits a JSON string of 8 letters, each from the low 4 bits of one byte of the hash.
  (func (export "query") (param $length i32)
    (i32.store8 (i32.const 0) (i32.const 34))
    (i64.store (i32.const 1)
      (i64.add (i64.and (global.get $hash) (i64.const 0x0f0f0f0f0f0f0f0f))
               (i64.const 0x6161616161616161)))
    (i32.store8 (i32.const 9) (i32.const 34))
    (call $emit (i32.const 0) (i32.const 10))))
