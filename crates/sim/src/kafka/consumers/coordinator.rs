//! A consumer's requests to its group's coordinator.

use std::time::Duration;

use anyhow::bail;
use kafka_protocol::{
    ResponseError::{self, *},
    messages::{FindCoordinatorRequest, GroupId},
    protocol::Request,
};
use tailfold_protocol::{NodeId, Role};
use tokio::time::{sleep, timeout};

use super::{Group, RETRY_DELAY};
use crate::kafka::{
    GATEWAYS,
    connection::{Connection, REQUEST_TIMEOUT},
};

/// Follows the coordinator from gateway to gateway.
pub struct CoordinatorClient<'a> {
    group: &'a Group,
    connection: Option<Connection>,
}

impl<'a> CoordinatorClient<'a> {
    pub fn new(group: &'a Group) -> Self {
        Self { group, connection: None }
    }

    pub fn get_group_id(&self) -> GroupId {
        GroupId(self.group.name.clone().into())
    }

    async fn connect(&self) -> anyhow::Result<Connection> {
        let context = &self.group.context;
        let mut connection = context.connect(context.draw_item(&GATEWAYS)).await?;
        let request = FindCoordinatorRequest::default().with_key(self.get_group_id().0);
        let response = connection.exchange_request(2, &request, REQUEST_TIMEOUT).await?;
        if response.error_code != 0 {
            bail!("{response:?}");
        }
        context.connect(NodeId::new(Role::Gateway, response.node_id.0 as u32)).await
    }

    /// Makes one attempt. Returns `None` if the coordinator is unknown or did not answer.
    pub async fn try_request<R: Request>(
        &mut self,
        (version, request): (i16, &R),
        attempt_timeout: Duration,
        get_error_code: impl Fn(&R::Response) -> i16,
    ) -> Option<(R::Response, Option<ResponseError>)> {
        let attempt = async {
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => self.connect().await.ok()?,
            };
            let response =
                connection.exchange_request(version, request, attempt_timeout).await.ok()?;
            let error = ResponseError::try_from_code(get_error_code(&response));
            if let Some(NotCoordinator | CoordinatorNotAvailable | CoordinatorLoadInProgress) =
                error
            {
                return None;
            }
            self.connection = Some(connection);
            Some((response, error))
        };
        let result = timeout(attempt_timeout, attempt).await.ok().flatten();
        match result {
            Some(_) => {
                self.group.update_history(|history, state| history.record_use(state.true_time))
            }
            None => sleep(RETRY_DELAY).await,
        }
        result
    }

    /// Repeats `request` until a coordinator answers it.
    pub async fn send_request<R: Request>(
        &mut self,
        request: (i16, &R),
        attempt_timeout: Duration,
        get_error_code: impl Fn(&R::Response) -> i16,
    ) -> (R::Response, Option<ResponseError>) {
        loop {
            if let Some(result) = self.try_request(request, attempt_timeout, &get_error_code).await
            {
                return result;
            }
        }
    }
}
