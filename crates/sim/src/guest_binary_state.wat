  ;; The export is the hash, and then the reserve if the condition from `guest.rs` holds.
  (func (export "export_state")
    (call $emit_hash)
    (i64.store (i32.const 4096) (global.get $reserve))
    (if EXPORTS_RESERVE (then (call $emit (i32.const 4096) (i32.const 8)))))

  (func (export "import_state") (param i32)
    (call $read (i32.const 0))
    (global.set $hash (i64.load (i32.const 0)))
    (if (i32.const HAS_RESERVE) (then (global.set $reserve (i64.load (i32.const 8)))))
    (if (i64.eqz (i64.and (global.get $hash) (i64.const 3))) (then unreachable)))
