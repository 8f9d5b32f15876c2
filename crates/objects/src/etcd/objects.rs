//! The few objects that stand beside an anchor in etcd.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;

use super::Etcd;
use super::messages::{Condition, Operation, Transaction};
use crate::error::StoreError;
use crate::objects::{Creation, Objects, check_name, check_prefix, within};

fn record_name(name: &str) -> Result<String, StoreError> {
    check_name(name).map(|()| format!("objects/{name}"))
}

#[async_trait]
impl Objects for Etcd {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        let name = record_name(name)?;
        let value = self.prepare(&name, &bytes).await?;
        let transaction = Transaction {
            conditions: vec![Condition::is_absent(self.key(&name))],
            then: vec![Operation::put(self.key(&name), value.clone())],
            otherwise: vec![Operation::get(self.key(&name))],
        };
        let outcome = self.transact(&transaction).await?;
        let is_own = outcome.conditions_held || outcome.found(0).iter().any(|it| it.value == value);
        Ok(if is_own { Creation::Created } else { Creation::Taken })
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        let name = record_name(name)?;
        match self.get(vec![Operation::get(self.key(&name))]).await?.found(0) {
            [entry, ..] => self.contents(&name, entry).await.map(Some),
            [] => Ok(None),
        }
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        Ok(self.read(name).await?.map(|bytes| bytes.slice(within(&range, bytes.len() as u64))))
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        check_prefix(prefix)?;
        let base = self.key("objects/");
        // Every character of a name sorts before `~`.
        let keys = format!("{base}{prefix}")..format!("{base}{prefix}~");
        let outcome = self.apply(vec![Operation::get(keys)]).await?;
        let names = outcome.found(0).iter().filter_map(|entry| entry.key.strip_prefix(&base));
        Ok(names.filter(|name| Some(*name) > after).take(limit).map(str::to_owned).collect())
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        let name = record_name(name)?;
        let both =
            [Operation::delete(self.key(&name)), Operation::delete(self.parts(&name, &name))];
        self.apply(both.into()).await.map(drop)
    }
}
