# Drives lend.ps1 over a real named pipe. Windows's and Hyper-V's commands are stand-ins, as we read their manuals.
param([string]$Folder)
. (Join-Path $Folder lend.ps1)
$Name = "tidepool-test-$PID"
$world = @{ State = 'Off'; Free = 9GB; Uuid = 'one'; Processes = @(); Battery = 2 }

function Get-CimInstance($Class) {
    [pscustomobject]@{
        TotalVisibleMemorySize = 16GB / 1KB; FreePhysicalMemory = $world.Free / 1KB
        UUID = $world.Uuid; BatteryStatus = $world.Battery
    }
}
function Get-Process { $world.Processes | ForEach-Object { [pscustomobject]@{ Name = $_[0]; SessionId = $_[1] } } }
function Get-NetAdapter { [pscustomobject]@{ PnPDeviceID = 'PCI\X'; PermanentAddress = '001122334455' } }
function Get-VM { $world }
function Start-VM { $world.State = 'Running' }
function Stop-VM { $world.State = 'Off' }
function Set-VMNetworkAdapter($VMName, $StaticMacAddress) { $world.Address = $StaticMacAddress }
function Set-VMMemory($Name, $Buffer, $MaximumBytes) { if ($Buffer) { $world.Buffer = $Buffer } else { $world.Size = $MaximumBytes } }
function Set-Awake($Awake) { $world.Awake = $Awake }
function Assert($Holds, $What) { if (-not $Holds) { throw $What } }

$state = @{ IdleAt = 0; Jobs = 0 }
$world.Processes = @(, ('explorer', 1))
Step-Lending $state 0
Assert ($world.State -eq 'Off') 'It started under its owner.'
$world.Processes = ('explorer', 1), ('LogonUI', 1)
Step-Lending $state 59
Assert ($world.State -eq 'Off') 'It did not wait for a minute.'
Step-Lending $state 60
Assert ($world.State -eq 'Running' -and $world.Address -cmatch '^02[0-9A-F]{10}$') 'It did not start.'
Assert ($world.Size -eq 6GB) 'It would be ended for memory that it was given.'
$world.Uuid = 'two'
Assert ((Get-GuestAddress) -ne $world.Address) 'Two desktops have one address.'

$port = [IO.Pipes.NamedPipeServerStream]::new($Name, 'InOut', 1, 'Byte', 'Asynchronous')
$connected = $port.WaitForConnectionAsync()
Step-Lending $state 61
$connected.Wait()
$guest = [IO.StreamReader]::new($port)
Assert ($guest.ReadLine() -eq 'idle' -and -not $world.Awake) 'It was not lent.'
function Test-Says($Word, $Now) {
    $null = $state.Sent.Wait(10000)
    Step-Lending $state $Now
    Assert ($guest.ReadLine() -eq $Word) "It did not say $Word at $Now."
}
$port.Write([Text.Encoding]::ASCII.GetBytes("jobs 2`n"))
$null = $state.Answer.Wait(10000)
Test-Says idle 62
Assert $world.Awake 'It may sleep under a job.'
$world.Processes += , ('explorer', 2)
Test-Says busy 63
Assert (-not $world.Awake) 'It keeps its owner awake.'
Assert ($world.Buffer -eq 2000) 'Its jobs have no room to be saved.'
$port.Write([Text.Encoding]::ASCII.GetBytes("jobs 0`n"))
$null = $state.Answer.Wait(10000)
Test-Says busy 63
Assert ($world.Buffer -eq 20) 'It keeps memory that it does not use.'
$world.Processes = @()
Test-Says idle 123
$world.Battery = 1
Test-Says busy 124
$world.Battery = 2
$world.Free = 1.9GB
Step-Lending $state 300
Step-Lending $state 400
Assert ($world.State -eq 'Off' -and $null -eq $guest.ReadLine()) 'It kept the memory.'
$port.Dispose()
'passed'
