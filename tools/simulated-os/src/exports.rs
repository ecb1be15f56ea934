//! The C library's wrappers of system calls, each redefined to ask the simulation first.
//!
//! A definition in the program takes precedence over the C library's, also for other libraries.

use std::ffi::{c_int, c_long, c_void};

use libc::*;

use crate::calls::{self, Arguments, real};
use crate::kernel::is_simulating;

/// Makes a system call, in the simulation if that handles it. It fails as the C library's do.
unsafe fn call(number: c_long, arguments: Arguments) -> isize {
    // SAFETY: the caller vouches for the arguments, as for the real call.
    unsafe {
        let simulated = is_simulating().then(|| calls::simulate(number, arguments)).flatten();
        let result = simulated.unwrap_or_else(|| real(number, arguments));
        if (-4095..0).contains(&result) {
            *__errno_location() = -result as c_int;
            return -1;
        }
        result
    }
}

/// Arguments come in registers, so one signature serves any number of them, variadic or not. Those
/// that a function lacks are garbage, and are replaced by zeroes.
macro_rules! wrappers {
    ($($name:ident($count:literal) => $number:ident,)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> isize {
            let mut arguments = [a, b, c, d, e, f];
            arguments[$count..].fill(0);
            // SAFETY: the wrapper takes the system call's own arguments.
            unsafe { call($number, arguments) }
        }
    )*};
}

wrappers! {
    accept(3) => SYS_accept,
    accept4(4) => SYS_accept4,
    bind(3) => SYS_bind,
    clock_gettime(2) => SYS_clock_gettime,
    close(1) => SYS_close,
    connect(3) => SYS_connect,
    epoll_create1(1) => SYS_epoll_create1,
    epoll_ctl(4) => SYS_epoll_ctl,
    epoll_wait(4) => SYS_epoll_wait,
    eventfd(2) => SYS_eventfd2,
    fcntl(3) => SYS_fcntl,
    fcntl64(3) => SYS_fcntl,
    fdatasync(1) => SYS_fdatasync,
    flock(2) => SYS_flock,
    fsync(1) => SYS_fsync,
    getpeername(3) => SYS_getpeername,
    getpid(0) => SYS_getpid,
    getrandom(3) => SYS_getrandom,
    getsockname(3) => SYS_getsockname,
    getsockopt(5) => SYS_getsockopt,
    gettimeofday(2) => SYS_gettimeofday,
    ioctl(3) => SYS_ioctl,
    listen(2) => SYS_listen,
    nanosleep(2) => SYS_nanosleep,
    ntp_adjtime(1) => SYS_adjtimex,
    open(3) => SYS_open,
    open64(3) => SYS_open,
    pwrite(4) => SYS_pwrite64,
    pwrite64(4) => SYS_pwrite64,
    read(3) => SYS_read,
    readv(3) => SYS_readv,
    recv(4) => SYS_recvfrom,
    sched_yield(0) => SYS_sched_yield,
    send(4) => SYS_sendto,
    sendmsg(3) => SYS_sendmsg,
    setsockopt(5) => SYS_setsockopt,
    shutdown(2) => SYS_shutdown,
    sigaltstack(2) => SYS_sigaltstack,
    socket(3) => SYS_socket,
    socketpair(4) => SYS_socketpair,
    time(1) => SYS_time,
    write(3) => SYS_write,
    writev(3) => SYS_writev,
}

#[unsafe(no_mangle)]
unsafe extern "C" fn syscall(
    number: c_long,
    a: usize,
    b: usize,
    c: usize,
    d: usize,
    e: usize,
    f: usize,
) -> isize {
    // SAFETY: the caller vouches for the arguments.
    unsafe { call(number, [a, b, c, d, e, f]) }
}

/// Unlike the others, it returns its error.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_nanosleep(
    clock: usize,
    flags: usize,
    time: usize,
    left: usize,
) -> c_int {
    // SAFETY: the wrapper takes the system call's own arguments.
    unsafe {
        let result = call(SYS_clock_nanosleep, [clock, flags, time, left, 0, 0]);
        if result == 0 { 0 } else { *__errno_location() }
    }
}

#[unsafe(no_mangle)]
extern "C" fn usleep(micros: c_uint) -> c_int {
    std::thread::sleep(std::time::Duration::from_micros(micros.into()));
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getentropy(buffer: *mut c_void, bytes: usize) -> c_int {
    // SAFETY: the caller vouches for the buffer.
    unsafe { call(SYS_getrandom, [buffer.addr(), bytes, 0, 0, 0, 0]).min(0) as c_int }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sched_getaffinity(process: usize, bytes: usize, set: *mut u8) -> c_int {
    // SAFETY: the caller vouches for the set, of which the system fills only the start.
    unsafe {
        set.write_bytes(0, bytes);
        call(SYS_sched_getaffinity, [process, bytes, set.addr(), 0, 0, 0]).min(0) as c_int
    }
}
