;; A guest whose every output depends on all earlier inputs. `digest.rs` describes the input
;; format and is the native reference.
(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))

  ;; 0: output buffer. 32: hexadecimal digits. 1024: input buffer. 131072: table.
  (memory (export "memory") 2)
  (data (i32.const 32) "0123456789abcdef")
  (global $version i64 (i64.const 0))
  (global $hash (mut i64) (i64.const 0))
  (global $table_length (mut i32) (i32.const 0))

  (func $mix (param $word i64)
    (global.set $hash
      (i64.mul
        (i64.add (i64.xor (i64.rotl (global.get $hash) (i64.const 29)) (local.get $word))
                 (i64.add (global.get $version) (i64.const 1)))
        (i64.const 0x9e3779b97f4a7c15))))

  (func $get_slot_address (param $slot i32) (result i32)
    (i32.add (i32.const 131072) (i32.shl (local.get $slot) (i32.const 3))))

  ;; Appends 8,192 words, which is one page, to the table.
  (func $extend_table (local $address i32)
    (if (i32.lt_s (memory.grow (i32.const 1)) (i32.const 0)) (then unreachable))
    (local.set $address (call $get_slot_address (global.get $table_length)))
    (loop $words
      (call $mix (i64.const 0))
      (i64.store (local.get $address) (global.get $hash))
      (local.set $address (i32.add (local.get $address) (i32.const 8)))
      (br_if $words (i32.and (local.get $address) (i32.const 65535))))
    (global.set $table_length (i32.add (global.get $table_length) (i32.const 8192))))

  (func (export "apply") (param $length i32) (param $offset i64) (param $timestamp_us i64)
    (local $index i32) (local $address i32) (local $operation i32)
    (call $read (i32.const 1024))
    (local.set $operation (i32.load8_u (i32.const 1024)))
    (call $mix (local.get $offset))
    (call $mix (local.get $timestamp_us))
    (loop $words
      (call $mix (i64.load offset=1024 (local.get $index)))
      (local.set $index (i32.add (local.get $index) (i32.const 8)))
      (br_if $words (i32.le_u (i32.add (local.get $index) (i32.const 8)) (local.get $length))))

    (if (i32.eq (local.get $operation) (i32.const 1)) (then (call $extend_table)))
    (if (global.get $table_length)
      (then
        (local.set $address
          (call $get_slot_address
            (i32.rem_u (i32.wrap_i64 (i64.shr_u (global.get $hash) (i64.const 32)))
                       (global.get $table_length))))
        (call $mix (i64.load (local.get $address)))
        (i64.store (local.get $address) (global.get $hash))))

    (local.set $index (i32.load8_u (i32.const 1025)))
    (block $done
      (loop $outputs
        (br_if $done (i32.eqz (local.get $index)))
        (call $mix (i64.extend_i32_u (local.get $index)))
        (i64.store (i32.const 0) (global.get $hash))
        (call $emit (i32.const 0) (i32.const 8))
        (local.set $index (i32.sub (local.get $index) (i32.const 1)))
        (br $outputs)))

    ;; Poison inputs fail last, so a missing rollback changes later outputs.
    (if (i32.eq (local.get $operation) (i32.const 2)) (then unreachable))
    (if (i32.eq (local.get $operation) (i32.const 3)) (then (loop $forever (br $forever)))))

  ;; A migration keeps the hash and drops the table.
  (func (export "export_state")
    (i64.store (i32.const 0) (global.get $hash))
    (call $emit (i32.const 0) (i32.const 8)))

  ;; Fails for a quarter of all states.
  (func (export "import_state") (param $length i32)
    (call $read (i32.const 0))
    (call $mix (i64.load (i32.const 0)))
    (if (i64.eqz (i64.shr_u (global.get $hash) (i64.const 62))) (then unreachable)))

  ;; Emits the hash as a JSON string of 16 hexadecimal digits.
  (func (export "query") (param $length i32) (local $index i32) (local $digits i64)
    (local.set $digits (global.get $hash))
    (i32.store8 (i32.const 0) (i32.const 34))
    (i32.store8 (i32.const 17) (i32.const 34))
    (loop $characters
      (local.set $digits (i64.rotl (local.get $digits) (i64.const 4)))
      (i32.store8 offset=1 (local.get $index)
        (i32.load8_u offset=32 (i32.and (i32.wrap_i64 (local.get $digits)) (i32.const 15))))
      (local.set $index (i32.add (local.get $index) (i32.const 1)))
      (br_if $characters (i32.lt_u (local.get $index) (i32.const 16))))
    (call $emit (i32.const 0) (i32.const 18))))
