;; An input has three i64 fields: an operation, a count and an argument. Each operation but 0 emits one output.
;;
;; Memory: 0 the input; 32 a key; 64 application names.
(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 64) "runawayreceiver")

  ;; Sends the input to the one of 64 keys that the next value of its argument selects.
  (func $forward (param $increment i64)
    (i64.store (i32.const 16)
      (i64.add (i64.mul (i64.load (i32.const 16)) (i64.const 6364136223846793005)) (local.get $increment)))
    (i32.store8 (i32.const 32) (i32.add (i32.const 48) (i32.shr_u (i32.load8_u (i32.const 23)) (i32.const 2))))
    (call $send (i32.const 64) (i32.const 7) (i32.const 32) (i32.const 1) (i32.const 0) (i32.const 24)))

  (func (export "apply") (param i32) (param $offset i64) (param i64)
    (local $operation i32) (local $count i64)
    (call $read (i32.const 0))
    (local.set $operation (i32.mul (i32.load (i32.const 0)) (i32.const IS_ACTIVE)))
    (local.set $count (i64.load (i32.const 8)))
    (if (i32.or (i32.eqz (local.get $operation)) (i64.eqz (local.get $count))) (then return))
    (call $emit (i32.const 0) (i32.const 0))
    ;; 4: sends `$count` inputs of operation 0 to the 64 keys.
    (if (i32.eq (local.get $operation) (i32.const 4))
      (then
        (i64.store (i32.const 0) (i64.const 0))
        (loop $messages
          (call $forward (i64.const 1))
          (br_if $messages (i64.ne (local.tee $count (i64.sub (local.get $count) (i64.const 1))) (i64.const 0))))
        (return)))
    (block $set_timers (block $send_bytes (block $branch
      (br_table $branch $branch $send_bytes $set_timers (local.get $operation)))
      ;; 1: sends two copies with a lower count.
      (i64.store (i32.const 8) (i64.sub (local.get $count) (i64.const 1)))
      (call $forward (i64.const 1))
      (call $forward (i64.const 3))
      (return))
      ;; 2: sends `$count` bytes to the key "r" of the application "receiver".
      (call $send (i32.const 71) (i32.const 8) (i32.const 64) (i32.const 1) (i32.const 0) (i32.wrap_i64 (local.get $count)))
      (return))
    ;; 3: sets `$count` new timers, whose deadline is the argument.
    (loop $timers
      (call $set_timer (i64.add (i64.shl (local.get $offset) (i64.const 32)) (local.get $count)) (i64.load (i32.const 16)))
      (br_if $timers (i64.ne (local.tee $count (i64.sub (local.get $count) (i64.const 1))) (i64.const 0)))))

  (func (export "handle_timer") (param i64 i64 i64))
  (func (export "export_state") (call $emit (i32.const 0) (i32.const 0)))
  (func (export "import_state") (param i32)))
