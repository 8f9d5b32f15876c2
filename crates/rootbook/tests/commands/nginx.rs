//! A real nginx, or another proxy, before some servers.

use std::net::TcpStream;
use std::process::{Child, Command};

use crate::shell::{Shell, eventually};

pub struct Proxy(Child);

impl Proxy {
    /// `servers` are the lines of its `upstream`, and `settings` are for the proxy.
    pub fn nginx(shell: &Shell, port: u16, servers: &str, settings: &str) -> Self {
        let site = format!(
            "upstream servers {{ {servers} keepalive 8; }}
            server {{
                listen 127.0.0.1:{port};
                proxy_http_version 1.1;
                proxy_set_header Connection '';
                location / {{ proxy_pass http://servers; {settings} }}
            }}"
        );
        Self::nginx_with(shell, port, &site)
    }

    /// `site` is what a file in `conf.d` would have.
    pub fn nginx_with(shell: &Shell, port: u16, site: &str) -> Self {
        let scratch = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
        let scratch = scratch.map(|kind| format!("{kind}_temp_path nginx-scratch;")).concat();
        let settings = format!(
            "daemon off; master_process off; pid nginx.pid; error_log nginx.log; events {{}}
            http {{ access_log off; {scratch}\n{site}\n}}"
        );
        shell.write("nginx.conf", settings);
        let mut nginx = Command::new("nginx");
        nginx.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(shell.path(""));
        Self::start(nginx, port)
    }

    pub fn start(mut command: Command, port: u16) -> Self {
        command.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap()));
        let proxy = Self(command.spawn().expect("it is installed, as by scripts/test"));
        eventually("the proxy listens", || TcpStream::connect(("127.0.0.1", port)).is_ok());
        proxy
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        let _already_gone = self.0.kill().and_then(|()| self.0.wait());
    }
}
