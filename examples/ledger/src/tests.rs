use super::*;

fn apply_all(ledger: &mut Ledger, payments: &[(Kind, u64, u32, Status)]) {
    for &(kind, payment_id, amount, expected) in payments {
        let payment = Payment { kind, payment_id, amount };
        assert_eq!(ledger.apply_payment(&payment, |_| {}).status, expected, "{payment:?}");
    }
}

#[test]
fn follows_the_payment_life_cycle() {
    let mut ledger = Ledger::default();
    apply_all(
        &mut ledger,
        &[
            (Kind::Capture, 1, 0, Status::UnknownPayment),
            (Kind::Authorize, 1, 0, Status::InvalidAmount),
            (Kind::Authorize, 1, 12_000, Status::Approved),
            (Kind::Authorize, 1, 5, Status::DuplicatePayment),
            (Kind::Refund, 1, 5, Status::NotCaptured),
            (Kind::Capture, 1, 12_001, Status::AmountExceeded),
            (Kind::Capture, 1, 10_000, Status::Approved),
            (Kind::Authorize, 1, 5, Status::DuplicatePayment),
            (Kind::Void, 1, 0, Status::UnknownPayment),
            (Kind::Refund, 1, 10_000, Status::InsufficientBalance),
            (Kind::Refund, 1, 6_000, Status::Approved),
            (Kind::Refund, 1, 4_001, Status::AmountExceeded),
            (Kind::Refund, 9, 1, Status::UnknownPayment),
            (Kind::Authorize, 2, 700, Status::Approved),
            (Kind::Void, 2, 0, Status::Approved),
            (Kind::Fee, 1, 80, Status::Approved),
        ],
    );
    assert_eq!(
        ledger.balances,
        Balances { cardholders: -4_000, holds: 0, merchant: 3_600, fees: 400 }
    );
}

#[test]
fn generated_traffic_keeps_the_ledger_balanced_and_small() {
    let mut ledger = Ledger::default();
    for offset in 0..10_000 {
        let payment = Payment::decode_binary(&generate_record(3, offset)).unwrap();
        assert_eq!(ledger.apply_payment(&payment, |_| {}).status, Status::Approved);
        let Balances { cardholders, holds, merchant, fees } = ledger.balances;
        assert_eq!(cardholders + holds + merchant + fees, 0);
        assert_eq!(
            holds,
            ledger.open_authorizations.iter().map(|open| i64::from(open.amount)).sum::<i64>()
        );
        assert!(
            ledger.open_authorizations.len() <= 3
                && ledger.recent_captures.len() <= RECENT_CAPTURE_COUNT
        );
    }
}
