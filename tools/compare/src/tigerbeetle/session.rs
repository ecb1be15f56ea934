//! TigerBeetle's own client library, loaded at run time so that the workspace builds without it.
#![allow(unsafe_code)]

use std::path::Path;

use anyhow::{Context, Result, ensure};
use libloading::Library;
use tokio::sync::oneshot;

type Handle = [u64; 4];
type Completion = unsafe extern "C" fn(usize, *mut Request, u64, *const u8, u32);
type Init =
    unsafe extern "C" fn(*mut Handle, *const [u8; 16], *const u8, u32, usize, Completion) -> i32;
type Submit = unsafe extern "C" fn(*mut Handle, *mut Request) -> i32;
type Deinit = unsafe extern "C" fn(*mut Handle) -> i32;

#[derive(Clone, Copy)]
pub enum Operation {
    LookupAccounts = 140,
    CreateAccounts = 146,
    CreateTransfers = 147,
}

/// The library's packet, followed by two fields of our own.
#[repr(C)]
struct Request {
    user_data: usize,
    data: *const u8,
    data_size: u32,
    user_tag: u16,
    operation: u8,
    status: u8,
    opaque: [u8; 64],
    body: Vec<u8>,
    reply: oneshot::Sender<(u8, Vec<u8>)>,
}

/// A client of cluster 0, with one request under way at a time.
pub struct Session {
    /// The library needs its address to stay the same.
    handle: *mut Handle,
    submit: Submit,
    deinit: Deinit,
    _library: Library,
}

// SAFETY: the library's clients may be used from any thread.
unsafe impl Send for Session {}

impl Session {
    pub fn open(library: &Path, address: &str) -> Result<Session> {
        // SAFETY: the types are those of `tb_client.h` in releases 0.17 and 0.18.
        unsafe {
            let library = Library::new(library).context("cannot load TigerBeetle's client")?;
            let init: Init = *library.get(b"tb_client_init")?;
            let submit = *library.get(b"tb_client_submit")?;
            let deinit = *library.get(b"tb_client_deinit")?;
            let handle = Box::into_raw(Box::default());
            let status =
                init(handle, &[0; 16], address.as_ptr(), address.len() as u32, 0, complete);
            ensure!(status == 0, "TigerBeetle's client of {address} failed with status {status}");
            Ok(Session { handle, submit, deinit, _library: library })
        }
    }

    pub async fn request(&mut self, operation: Operation, body: Vec<u8>) -> Result<Vec<u8>> {
        let (reply, replied) = oneshot::channel();
        let request = Box::into_raw(Box::new(Request {
            user_data: 0,
            data: body.as_ptr(),
            data_size: body.len().try_into()?,
            user_tag: 0,
            operation: operation as u8,
            status: 0,
            opaque: [0; 64],
            body,
            reply,
        }));
        // SAFETY: the handle is open, and the request and its body live until `complete`.
        ensure!(unsafe { (self.submit)(self.handle, request) } == 0, "the client is closed");
        let (status, results) = replied.await?;
        ensure!(
            status == 0,
            "a request to TigerBeetle failed with status {status}; 1 is too large"
        );
        Ok(results)
    }
}

unsafe extern "C" fn complete(_: usize, request: *mut Request, _: u64, data: *const u8, size: u32) {
    // SAFETY: the library hands each request back once.
    let request = unsafe { Box::from_raw(request) };
    // SAFETY: a reply that is not empty is valid during this call.
    let results = (size > 0).then(|| unsafe { std::slice::from_raw_parts(data, size as usize) });
    _ = request.reply.send((request.status, results.unwrap_or_default().to_vec()));
}

impl Drop for Session {
    fn drop(&mut self) {
        // SAFETY: `deinit` joins the library's thread, after which nothing uses the handle.
        unsafe {
            (self.deinit)(self.handle);
            drop(Box::from_raw(self.handle));
        }
    }
}
