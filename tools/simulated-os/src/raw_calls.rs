//! Catching the system calls that code makes without the C library, as `rustix` does.
//!
//! A seccomp filter turns them into a signal. Those that never wait are simulated in its handler.
//! The others would block the one real thread, reach the real network or make a run unrepeatable,
//! so they end the run with a message.

use std::ffi::{c_int, c_long, c_void};

use libc::*;

use crate::calls;
use crate::kernel::is_simulating;

const SIMULATED: [c_long; 8] = [
    SYS_accept,
    SYS_accept4,
    SYS_setsockopt,
    SYS_getsockopt,
    SYS_setpriority,
    SYS_statfs,
    SYS_fallocate,
    SYS_getrandom,
];
const FORBIDDEN: [c_long; 13] = [
    SYS_socket,
    SYS_clone,
    SYS_clone3,
    SYS_futex,
    SYS_nanosleep,
    SYS_clock_nanosleep,
    SYS_epoll_wait,
    SYS_epoll_pwait,
    SYS_poll,
    SYS_ppoll,
    SYS_fsync,
    SYS_fdatasync,
    SYS_io_uring_setup,
];

pub fn catch() {
    let step = |code: u32, jt, jf, k| sock_filter { code: code as u16, jt, jf, k };
    let mut steps = vec![step(BPF_LD | BPF_W | BPF_ABS, 0, 0, 0)];
    for number in SIMULATED.into_iter().chain(FORBIDDEN) {
        steps.push(step(BPF_JMP | BPF_JEQ | BPF_K, 0, 1, number as u32));
        steps.push(step(BPF_RET | BPF_K, 0, 0, SECCOMP_RET_TRAP));
    }
    steps.push(step(BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW));
    let program = sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    // SAFETY: the handler has the signature that SA_SIGINFO asks for, and the program is copied.
    let is_installed = unsafe {
        let mut action: sigaction = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) = (on_call as *const () as usize, SA_SIGINFO);
        sigaction(SIGSYS, &action, std::ptr::null_mut()) == 0
            && prctl(PR_SET_NO_NEW_PRIVS, 1usize, 0usize, 0usize, 0usize) == 0
            && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER as usize, &raw const program) == 0
    };
    assert!(is_installed, "the simulation needs seccomp: {}", std::io::Error::last_os_error());
}

extern "C" fn on_call(_: c_int, _: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the context has the registers of the system call, whose caller vouches for them.
    unsafe {
        let registers = &mut (*context.cast::<ucontext_t>()).uc_mcontext.gregs;
        let number = registers[REG_RAX as usize];
        let arguments = [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9];
        let arguments = arguments.map(|register| registers[register as usize] as usize);
        let may_simulate = SIMULATED.contains(&number) && is_simulating();
        match may_simulate.then(|| calls::simulate(number, arguments)).flatten() {
            Some(result) => registers[REG_RAX as usize] = result as i64,
            None => panic!("system call {number} was made directly, and cannot be simulated"),
        }
    }
}
