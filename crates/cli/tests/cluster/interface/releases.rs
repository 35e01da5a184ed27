//! Withdrawals, rollbacks and canaries.

use serde_json::json;

use super::fixture::Fixture;

#[tokio::test]
async fn a_dormant_workload_never_enters_a_withdrawn_deployment() {
    let fixture = Fixture::start_bank("").await;
    fixture.run_command("rollback bank", "").await.assert_command_failure("no earlier deployment");
    for (key, withdrawal) in [("a", "deploy bank account.wat"), ("b", "rollback bank")] {
        fixture.append_amounts(key, "7").await;
        assert_eq!(fixture.fetch_balance(key).await, 7);
        fixture.run_checked("deploy bank erasing.wat --allow-state-change").await;
        assert!(fixture.run_checked(withdrawal).await.contains("Withdrew deployment"));
        fixture.append_amounts(key, "1").await;
        assert_eq!(fixture.fetch_balance(key).await, 8);
    }
    assert!(fixture.run_checked("deployments bank").await.contains("withdrawn by 5"));
    fixture.run_checked("verify bank").await;
}

#[tokio::test]
async fn a_workload_that_cannot_leave_a_withdrawn_deployment_pauses() {
    let fixture = Fixture::start_bank("").await;
    fixture.run_checked("deploy bank unexportable.wat").await;
    fixture.append_amounts("a", "1").await;
    fixture.run_checked("deploy bank fixed.wat --allow-state-change").await;
    fixture.append_amounts("a", "2").await;
    assert_eq!(fixture.fetch_balance("a").await, 3);
    fixture
        .assert_problem(
            "migration of 1 workloads",
            r#"tailfold_app_unmigrated_workloads{app="bank"} 1"#,
        )
        .await;
    fixture.run_checked("rollback bank").await;
    fixture.wait_until_healthy().await;
    fixture.run_checked("status bank --check").await;

    fixture.send("POST /v1/apps/bank/rollback", "").await.parse_json();
    fixture.append_amounts("a", "4").await;
    assert_eq!(fixture.wait_for_pause("a").await, json!([2, "migration"]));
    fixture
        .run_command("resume bank a --skip-input", "")
        .await
        .assert_command_failure("needs another deployment");
    fixture.run_checked("deploy bank unexportable.wat --canary-key a").await;
    assert_eq!(fixture.fetch_balance("a").await, 7);
    fixture.run_checked("verify bank").await;
}

#[tokio::test]
async fn a_canary_reaches_its_keys_and_a_promotion_reaches_all() {
    let fixture = Fixture::start_bank("").await;
    let (keys, mut balances) = ((0..20).map(|key| key.to_string()).collect::<Vec<_>>(), [0; 20]);
    let mut list_doubling_keys = async || {
        let mut doubling_keys = Vec::new();
        for (key, balance) in keys.iter().zip(&mut balances) {
            fixture.append_amounts(key, "1").await;
            let previous = std::mem::replace(balance, fixture.fetch_balance(key).await);
            doubling_keys.extend((*balance - previous == 2).then(|| key.clone()));
        }
        doubling_keys
    };
    assert!(list_doubling_keys().await.is_empty());
    fixture.run_command("promote bank", "").await.assert_command_failure("no canary");
    fixture
        .run_command("deploy other account.wat --canary 1%", "")
        .await
        .assert_command_failure("first deployment");
    let refusal = fixture.run_command("deploy bank doubling.wat --canary 7", "").await;
    assert!(refusal.stderr.contains("use --canary-key"), "{}", refusal.stderr);
    let command = "deploy bank doubling.wat --canary-key 3 --canary-key 7 --canary-key absent";
    let reply = fixture.run_command(command, "").await;
    assert_eq!(reply.stderr, "note: workload \"absent\" has no inputs yet\n");
    assert_eq!(list_doubling_keys().await, ["3", "7"]);
    fixture.run_checked("rollback bank").await;
    assert!(list_doubling_keys().await.is_empty());
    fixture.run_checked("deploy bank doubling.wat --canary 50%").await;
    assert!((5..=15).contains(&list_doubling_keys().await.len()));
    fixture.run_checked("promote bank").await;
    assert_eq!(list_doubling_keys().await, keys);
    fixture.run_checked("verify bank").await;
}
