;; An input has three 32-bit fields: an action, a payment id, and a duration in microseconds.
;; Action 1 authorizes a payment for that duration, and action 2 captures it, which sends a message
;; with action 3 to another account. That account rejects the message at every third offset.
;; Action 4 forwards a capture to its account, through as many other workloads as its third field says.
;;
;; Memory: 0 one status for each payment, as in mod.rs; 4096 the input; 4112 the sender; 4500 a key.
(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (import "tailfold" "cancel_timer" (func $cancel_timer (param i64)))
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (import "tailfold" "read_sender" (func $read_sender (param i32) (result i32)))
  (memory (export "memory") 1)
  (data (i32.const 4512) "payments")
  (data (i32.const 4528) "tailfold:abort:the account is closed")

  (func $get_status (param $id i32) (result i32) (i32.load8_u (local.get $id)))

  ;; Also sets the flag 128 if `$flag` is already set.
  (func $set_flag (param $id i32) (param $flag i32)
    (i32.store8 (local.get $id) (i32.or (i32.or (call $get_status (local.get $id)) (local.get $flag))
      (select (i32.const 128) (i32.const 0) (i32.and (call $get_status (local.get $id)) (local.get $flag))))))

  (func $forward_capture (param $id i32) (param $hop_count i32)
    (if (local.get $hop_count)
      (then
        (i32.store (i32.const 4104) (i32.sub (local.get $hop_count) (i32.const 1)))
        (i32.store8 (i32.const 4500) (i32.add (i32.const 112) (local.get $hop_count))))
      (else
        (i32.store (i32.const 4096) (i32.const 2))
        (i32.store8 (i32.const 4500) (i32.add (i32.const 97) (i32.and (local.get $id) (i32.const 3))))))
    (call $send (i32.const 4512) (i32.const 8) (i32.const 4500) (i32.const 1) (i32.const 4096) (i32.const 12)))

  (func (export "apply") (param i32) (param $offset i64) (param $time i64)
    (local $id i32)
    (call $read (i32.const 4096))
    (local.set $id (i32.load (i32.const 4100)))
    (if (i32.eq (i32.load (i32.const 4096)) (i32.const 4))
      (then (call $forward_capture (local.get $id) (i32.load (i32.const 4104))) (return)))
    (block $receive (block $capture (block $authorize
      (br_table $authorize $authorize $capture $receive (i32.load (i32.const 4096))))
      (call $set_flag (local.get $id) (i32.const 1))
      (call $set_timer (i64.extend_i32_u (local.get $id)) (i64.add (local.get $time) (i64.load32_u (i32.const 4104))))
      (return))
      (call $set_flag (local.get $id) (i32.const 2))
      (if (i32.and (call $get_status (local.get $id)) (i32.const 8)) (then (return)))
      (call $set_flag (local.get $id) (i32.const 4))
      (call $cancel_timer (i64.extend_i32_u (local.get $id)))
      (i32.store (i32.const 4096) (i32.const 3))
      (i32.store8 (i32.const 4500) (i32.add (i32.const 97) (i32.and (i32.shr_u (local.get $id) (i32.const 2)) (i32.const 3))))
      (call $send (i32.const 4512) (i32.const 8) (i32.const 4500) (i32.const 1) (i32.const 4096) (i32.const 12))
      (return))
    (if (i64.eqz (i64.rem_u (local.get $offset) (i64.const 3)))
      (then (call $emit (i32.const 4528) (i32.const 36)) unreachable))
    ;; The sender is `payments/` and the key of the payment's account.
    (i32.store8 (i32.const 4121) (i32.const 0))
    (drop (call $read_sender (i32.const 4112)))
    (call $set_flag (local.get $id) (select (i32.const 16) (i32.const 128)
      (i32.eq (i32.load8_u (i32.const 4121)) (i32.add (i32.const 97) (i32.and (local.get $id) (i32.const 3)))))))

  (func (export "handle_timer") (param $id i64) (param i64 i64)
    (call $set_flag (i32.wrap_i64 (local.get $id)) (i32.const 8)))

  (func (export "query") (param i32) (call $emit (i32.const 0) (i32.const 4096))))
