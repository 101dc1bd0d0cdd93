<#
.SYNOPSIS
Runs Tidepool's guest under Hyper-V, and tells it when the owner is back. No real Windows has run this yet.
.EXAMPLE
.\lend.ps1 -Install    # as an administrator, beside host.vhdx
#>
param([switch]$Install, [switch]$Uninstall, [string]$SwitchName = 'Default Switch', [int]$SettleSeconds = 60)

$ErrorActionPreference = 'Stop'
$Name = 'Tidepool'

function Get-Memory {
    $system = Get-CimInstance Win32_OperatingSystem
    @{ Total = [long]$system.TotalVisibleMemorySize * 1KB; Free = [long]$system.FreePhysicalMemory * 1KB }
}

# As on a native host: an eighth, but on a small machine 1 GB or a third.
function Get-Reserve($Memory) {
    [Math]::Max([Math]::Min([double]1GB, $Memory.Total / 3), $Memory.Total / 8)
}

# A session is locked while LogonUI runs in it.
function Test-InUse {
    $processes = @(Get-Process)
    $locked = @($processes | Where-Object Name -eq LogonUI | ForEach-Object SessionId)
    $atWork = @($processes | Where-Object { $_.Name -eq 'explorer' -and $_.SessionId -notin $locked })
    $onBattery = @(Get-CimInstance Win32_Battery | Where-Object BatteryStatus -eq 1)
    $atWork.Count + $onBattery.Count -gt 0
}

# Desktops that were cloned have one guest between them, so each gives it an address from its own hardware.
function Get-GuestAddress {
    $cards = Get-NetAdapter -Physical | Where-Object PnPDeviceID -like 'PCI*' | ForEach-Object PermanentAddress | Sort-Object
    $numbers = [Text.Encoding]::UTF8.GetBytes("$((Get-CimInstance Win32_ComputerSystemProduct).UUID) $cards")
    '02' + -join ([Security.Cryptography.SHA256]::Create().ComputeHash($numbers)[0..4] | ForEach-Object { $_.ToString('X2') })
}

# No larger than it can fill without being ended.
function Start-Guest($Memory) {
    $room = [Math]::Min([double]$Memory.Total * 3 / 4, $Memory.Free - (Get-Reserve $Memory) * 3 / 2)
    $size = [long][Math]::Floor($room / 2MB) * 2MB
    if ($size -lt 1GB) { return }
    Set-VMMemory $Name -DynamicMemoryEnabled $true -MinimumBytes 512MB -StartupBytes $size -MaximumBytes $size -Priority 0
    Set-VMNetworkAdapter -VMName $Name -StaticMacAddress (Get-GuestAddress)
    Start-VM $Name
}

function Set-Awake([bool]$Awake) {
    if (-not ('Tidepool.Power' -as [type])) {
        Add-Type -Namespace Tidepool -Name Power -MemberDefinition '[DllImport("kernel32.dll")] public static extern int SetThreadExecutionState(int flags);'
    }
    $null = [Tidepool.Power]::SetThreadExecutionState([int]::MinValue + [int]$Awake)  # ES_CONTINUOUS, ES_SYSTEM_REQUIRED
}

function Close-Line($State) {
    if ($State.Pipe) { $State.Pipe.Dispose() }
    $State.Pipe = $null
    $State.Jobs = 0
}

# The guest's second serial port is a named pipe. Nothing here waits for the guest.
function Send-Word($State, [string]$Word) {
    if (-not $State.Pipe) {
        $State.Pipe = [IO.Pipes.NamedPipeClientStream]::new('.', $Name, 'InOut', 'Asynchronous')
        $State.Pipe.Connect(500)
        $State.Reader = [IO.StreamReader]::new($State.Pipe)
        $State.Answer = $State.Reader.ReadLineAsync()
        $State.Sent = $null
    }
    while ($State.Answer.IsCompleted) {
        $line = $State.Answer.GetAwaiter().GetResult()
        if ($null -eq $line) { throw 'The guest has closed its line.' }
        if ($line -match '^jobs (\d{1,6})$') { $State.Jobs = [int]$Matches[1] }
        $State.Answer = $State.Reader.ReadLineAsync()
    }
    if (-not $State.Sent -or $State.Sent.IsCompleted) {
        $bytes = [Text.Encoding]::ASCII.GetBytes("$Word`n")
        $State.Sent = $State.Pipe.WriteAsync($bytes, 0, $bytes.Length)
    }
}

function Step-Lending($State, [double]$Now) {
    $isOff = (Get-VM $Name).State -eq 'Off'
    $memory = Get-Memory
    $isShort = $memory.Free -lt (Get-Reserve $memory)
    if ($isShort -or (Test-InUse)) { $State.IdleAt = $Now + $SettleSeconds }
    $isIdle = $Now -ge $State.IdleAt
    if ($isOff -or $isShort) {
        Close-Line $State
        if (-not $isOff) { Stop-VM $Name -TurnOff -Force }
        if ($isIdle) { Start-Guest $memory }
    } else {
        Send-Word $State $(if ($isIdle) { 'idle' } else { 'busy' })
    }
    # Hyper-V leaves a guest only this much more than it uses, in percent. Jobs need room to grow and to be saved.
    $buffer = if ($isIdle -or $State.Jobs) { 2000 } else { 20 }
    if ($buffer -ne $State.Buffer) { Set-VMMemory $Name -Buffer $buffer }
    $State.Buffer = $buffer
    Set-Awake ($isIdle -and $State.Jobs -gt 0)
}

function Watch-Desktop {
    $state = @{ IdleAt = 0; Jobs = 0 }
    $clock = [Diagnostics.Stopwatch]::StartNew()
    while ($true) {
        try {
            Step-Lending $state $clock.Elapsed.TotalSeconds
        } catch {  # the guest takes silence for the owner's return
            Write-Warning $_
            Close-Line $state
        }
        Start-Sleep -Milliseconds 500
    }
}

# Into Program Files, since the task runs this script as SYSTEM, and only administrators can write there.
function Install-Guest([string]$Folder) {
    $null = New-Item -ItemType Directory $Folder
    icacls $Folder /inheritance:r /grant:r '*S-1-5-18:(OI)(CI)F' '*S-1-5-32-544:(OI)(CI)F' | Out-Null
    Copy-Item -LiteralPath $PSCommandPath, (Join-Path $PSScriptRoot host.vhdx) -Destination $Folder
    $null = New-VM $Name -Generation 2 -VHDPath (Join-Path $Folder host.vhdx) -SwitchName $SwitchName
    Set-VM $Name -AutomaticStartAction Nothing -AutomaticStopAction ShutDown -CheckpointType Disabled
    Set-VMProcessor $Name -Count ([Environment]::ProcessorCount) -RelativeWeight 1
    Set-VMFirmware $Name -SecureBootTemplate MicrosoftUEFICertificateAuthority -FirstBootDevice (Get-VMHardDiskDrive $Name)
    Set-VMComPort $Name -Number 1 -Path "\\.\pipe\$Name-log"
    Set-VMComPort $Name -Number 2 -Path "\\.\pipe\$Name"
    $run = New-ScheduledTaskAction -Execute powershell.exe -Argument "-NoProfile -ExecutionPolicy Bypass -File `"$(Join-Path $Folder lend.ps1)`" -SettleSeconds $SettleSeconds"
    $always = New-ScheduledTaskSettingsSet -ExecutionTimeLimit ([TimeSpan]::Zero) -AllowStartIfOnBatteries -DontStopIfGoingOnBatteries -Priority 4
    $null = Register-ScheduledTask $Name -Action $run -Trigger (New-ScheduledTaskTrigger -AtStartup) -Settings $always -User SYSTEM -RunLevel Highest
    Start-ScheduledTask $Name
}

function Uninstall-Guest([string]$Folder) {
    Stop-ScheduledTask $Name
    Unregister-ScheduledTask $Name -Confirm:$false
    Stop-VM $Name -Force
    Remove-VM $Name -Force
    Remove-Item -LiteralPath $Folder -Recurse
}

if ($MyInvocation.InvocationName -eq '.') { return }  # a test wants only the functions
if ($Install) {
    Install-Guest (Join-Path $env:ProgramFiles $Name)
} elseif ($Uninstall) {
    Uninstall-Guest (Join-Path $env:ProgramFiles $Name)
} else {
    Watch-Desktop
}
