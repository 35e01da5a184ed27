  ;; The export is this object, with a letter for each 4 bits of the hash. A version without a reserve ends after the hash.
  (data (i32.const 450000) "{\"hash\":\"aaaaaaaaaaaaaaaa\",\"reserve\":0}")

  (func (export "export_state")
    (local $index i32)
    (loop $letters
      (i64.store8 offset=450009 (local.get $index)
        (i64.add (i64.const 97)
          (i64.and (i64.const 15)
            (i64.shr_u (global.get $hash) (i64.extend_i32_u (i32.shl (local.get $index) (i32.const 2)))))))
      (br_if $letters (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const 16))))
    (i64.store8 (i32.const 450037) (i64.add (i64.const 48) (global.get $reserve)))
    (call $emit (i32.const 450000) (select (i32.const 38) (i32.const 26) (i32.const HAS_RESERVE)))
    (call $emit (i32.const 450038) (i32.const 1)))

  (func (export "import_state") (param $length i32)
    (local $index i32)
    (call $read (i32.const 0))
    (loop $letters
      (global.set $hash
        (i64.rotr
          (i64.or (global.get $hash) (i64.sub (i64.load8_u offset=9 (local.get $index)) (i64.const 97)))
          (i64.const 4)))
      (br_if $letters (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const 16))))
    (if (i32.and (i32.const HAS_RESERVE) (i32.gt_u (local.get $length) (i32.const 37))) (then
      (global.set $reserve (i64.sub (i64.load8_u (i32.const 37)) (i64.const 48)))))
    (if (i64.eqz (i64.and (global.get $hash) (i64.const 3))) (then unreachable)))
