//! An open auditor's folder, as a way in for commands. Its node may be running or not.

use std::path::Path;

use anyhow::{Result, ensure};
use rootbook_protocol::{SigningKey, Trust};
use rootbook_rpc::{Role, Transport};

use crate::RealPlatform;
use crate::config::Config;
use crate::folder::{self, Folder};

pub struct OpenAuditor {
    pub transport: Transport,
    pub trust: Trust,
    pub key: SigningKey,
}

impl OpenAuditor {
    pub fn open(path: &Path) -> Result<Self> {
        let folder = Folder(path.to_owned());
        let Config { name, role, .. } = Config::read(&folder)?;
        ensure!(
            role == Role::OpenAuditor,
            "{name} has the role {role}, and is not an open auditor"
        );
        let key = SigningKey::from_seed(folder.key(folder::KEY)?.seed());
        Ok(Self { transport: folder.transport(&RealPlatform, &name)?, trust: folder.trust()?, key })
    }
}
